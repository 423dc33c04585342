package node

import (
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/terntables/tern/internal/base/clock"
)

// machineClock returns an uptime that outlasts the process and counts the time that the
// machine is suspended, or nil if the kernel does not show one.
func machineClock() clock.Machine {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, new(unix.Timespec)) != nil {
		return nil
	}
	return kernelClock{boot: strings.TrimSpace(string(boot))}
}

type kernelClock struct{ boot string }

func (kernelClock) Wall() int64 { return time.Now().UnixMicro() }

func (c kernelClock) Uptime() clock.Uptime {
	var elapsed unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &elapsed) // It has worked once.
	return clock.Uptime{Boot: c.boot, Elapsed: time.Duration(elapsed.Nano())}
}

func (kernelClock) AwaitsNTP() bool {
	var state unix.Timex
	_, err := unix.Adjtimex(&state)
	return err == nil && state.Status&unix.STA_UNSYNC != 0
}

func (c kernelClock) Unset() bool {
	return c.AwaitsNTP() && lacksHardwareClock(os.DirFS("/sys"), time.Now())
}

// lacksHardwareClock reports whether sysfs shows no hypervisor's clock, and no real-time clock that has about this time.
// One whose battery is dead starts again from its epoch.
func lacksHardwareClock(sys fs.FS, now time.Time) bool {
	sources, err := fs.ReadFile(sys, "devices/system/clocksource/clocksource0/available_clocksource")
	fromHost := func(source string) bool { return source == "kvm-clock" || source == "xen" }
	if err != nil || slices.ContainsFunc(strings.Fields(string(sources)), fromHost) {
		return false
	}
	clocks, _ := fs.Glob(sys, "class/rtc/*/since_epoch")
	return !slices.ContainsFunc(clocks, func(name string) bool {
		text, _ := fs.ReadFile(sys, name)
		seconds, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
		return err == nil && now.Sub(time.Unix(seconds, 0)).Abs() <= clock.LargeLeap
	})
}
