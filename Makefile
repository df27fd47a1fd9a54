# Every target installs what it lacks and builds first. See docs/install.md.
JOBS ?= $(shell nproc)
PRESET ?= release
PREFIX ?= /usr/local
DIST ?= dist
export JOBS
# Checkouts in different directories share their ccache entries.
export CCACHE_BASEDIR = $(CURDIR)
export CCACHE_NOHASHDIR = true

.PHONY: build demo test lint format sdk install package bundle clean

build:
	scripts/install-dependencies build
ifeq ($(PRESET),release)
	scripts/train-profile
endif
	cmake --preset $(PRESET) --log-level=WARNING
	cmake --build build/$(PRESET) --parallel $(JOBS) --target pairkv

demo: build
	scripts/run-demo build/$(PRESET)/bin/pairkv

# STAGES selects some of: release planted lint asan fuzz tsan integration.
test:
	scripts/install-dependencies test
	scripts/run-tests $(STAGES)

lint:
	$(MAKE) test STAGES=lint

format:
	scripts/install-dependencies test
	git ls-files -z '*.cc' '*.h' | xargs -0 clang-format -i
	build/tools/bin/ruff format

sdk: build
	cmake --build build/$(PRESET) --parallel $(JOBS) --target pairkv_sdk

install: sdk
	cmake --install build/$(PRESET) --prefix "$(PREFIX)"

package: sdk
	cpack --config build/$(PRESET)/CPackConfig.cmake -B "$(DIST)"

bundle: build
	scripts/build-bundle build/$(PRESET)/bin/pairkv "$(DIST)/bundle"

clean:
	rm -rf build dist
