# Every target installs what it lacks and builds first. See docs/install.md.
JOBS ?= $(shell nproc)
PRESET ?= release
export JOBS

.PHONY: build demo test lint format package bundle clean

build:
	scripts/install-dependencies build
	cmake --preset $(PRESET) --log-level=WARNING
	cmake --build build/$(PRESET) --parallel $(JOBS) --target pairkv

demo: build
	scripts/run-demo build/$(PRESET)/bin/pairkv

# STAGES selects some of: lint release planted integration asan tsan.
test:
	scripts/install-dependencies test
	scripts/run-tests $(STAGES)

lint:
	$(MAKE) test STAGES=lint

format:
	scripts/install-dependencies test
	git ls-files -z '*.cc' '*.h' | xargs -0 clang-format -i
	build/tools/bin/ruff format

package: build
	cmake --build build/$(PRESET) --parallel $(JOBS) --target pairkv_sdk
	cpack --config build/$(PRESET)/CPackConfig.cmake -B dist

bundle: build
	scripts/build-bundle build/$(PRESET)/bin/pairkv dist/bundle

clean:
	rm -rf build dist
