"""Records what clients send and receive while processes fail, and checks the record against each promise."""
