package main

import (
	"maps"
	"testing"
)

func TestTheKernelsFilesAreRead(t *testing.T) {
	ticks := machineTicks("cpu  100 2 30 400 5 6 7 8 0 0\ncpu0 1 1 1 1 1 1 1 1 0 0\n")
	if want := (map[string]int64{"busy": 145, "user": 102, "kernel": 30, "interrupts": 13, "idle": 400, "idle_for_disk": 5, "stolen": 8}); !maps.Equal(ticks, want) {
		t.Errorf("got the ticks %v, want %v", ticks, want)
	}
	if got := waited("some avg10=0.00 avg60=1.43 avg300=11.93 total=718\nfull avg10=0.00 avg60=0.00 avg300=0.00 total=9\n"); got != 718 {
		t.Errorf("threads waited for %d µs, want 718", got)
	}
	moved := movedBytes("TcpExt: OutOctets\nTcpExt: 1\nIpExt: InOctets OutOctets\nIpExt: 20 30\n", "pgpgin 1\npgpgout 2\n")
	if want := (map[string]int64{"sent": 30, "written": 2048}); !maps.Equal(moved, want) {
		t.Errorf("got the bytes %v, want %v", moved, want)
	}
}
