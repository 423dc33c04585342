package node

import (
	"testing"
	"testing/fstest"
	"time"
)

// B25
func TestWhichMachinesLackAHardwareClock(t *testing.T) {
	const sources, rtc = "devices/system/clocksource/clocksource0/available_clocksource", "class/rtc/rtc0/since_epoch"
	for name, c := range map[string]struct {
		files map[string]string
		lacks bool
	}{
		"a real-time clock":  {map[string]string{sources: "tsc hpet \n", rtc: "1799999990\n"}, false},
		"a dead battery":     {map[string]string{sources: "tsc hpet \n", rtc: "946684900\n"}, true},
		"an invalid time":    {map[string]string{sources: "tsc hpet \n", rtc: ""}, true},
		"no real-time clock": {map[string]string{sources: "arch_sys_counter \n"}, true},
		"a hypervisor":       {map[string]string{sources: "tsc kvm-clock \n"}, false},
		"no sysfs":           {nil, false},
	} {
		sys := fstest.MapFS{}
		for file, text := range c.files {
			sys[file] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := lacksHardwareClock(sys, time.Unix(1800000000, 0)); got != c.lacks {
			t.Errorf("with %s, the answer is %v", name, got)
		}
	}
}
