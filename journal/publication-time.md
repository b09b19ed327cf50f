# The time of the publication
