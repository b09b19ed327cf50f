.PHONY: all
all: build/build.ninja
	ninja -C build

build/build.ninja:
	cmake -S . -B build -G Ninja
