package meter

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// AllowedCores returns the cores that this process may run on, or nil if unknown.
func AllowedCores() []int {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil {
		return nil
	}
	var cores []int
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// PinSelf confines this process to the given cores for the rest of its life.
func PinSelf(cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	// Affinity belongs to a thread, and a new thread takes its maker's: so go over
	// them all until a pass finds no new one.
	pinned := map[int]bool{}
	for before := -1; before < len(pinned); {
		before = len(pinned)
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return fmt.Errorf("listing threads to pin: %w", err)
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetaffinity(id, &set); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("cannot run on cores %s: %w", FormatCores(cores), err)
			}
			pinned[id] = true
		}
	}
	runtime.GOMAXPROCS(len(AllowedCores()))
	return nil
}
