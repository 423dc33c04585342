package meter

import (
	"math"
	"os"
	"runtime"
	"testing"
)

func TestProcFiles(t *testing.T) {
	stat := "42 (a) b 7) S 1 42 42 0 -1 4194304 900 0 3 0 1000 200 30 4 20 0 9 0 555 1 2\n"
	if got := cpuTicks([]byte(stat)); got != 1234 {
		t.Errorf("got %v ticks", got)
	}
	if got := stolenTicks([]byte("cpu  1 2 3 4 5 6 7 88 9 10\ncpu0 1 2 3 4 5 6 7 8 9 10\n")); got != 88 {
		t.Errorf("got %v stolen ticks", got)
	}
	if got := labelled([]byte("cancelled_write_bytes: 1\nwrite_bytes: 4096\n"), "write_bytes:"); got != 4096 {
		t.Errorf("got %v bytes", got)
	}
}

func TestWhatCannotBeReadIsNaN(t *testing.T) {
	for _, ps := range []Processes{nil, {os.Getpid(), -1}} {
		if u := ps.Usage(); !math.IsNaN(u.CPUSeconds) || !math.IsNaN(u.DiskBytes) || !math.IsNaN(u.PeakBytes) {
			t.Errorf("%v: got %+v", ps, u)
		}
	}
}

func TestSelf(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc")
	}
	if u := Self().Usage(); !(u.CPUSeconds >= 0 && u.PeakBytes > 1<<20) {
		t.Errorf("got %+v", u)
	}
	if !Runs(os.Getpid(), os.Args) || Runs(os.Getpid(), []string{"tern", "server"}) {
		t.Error("Runs does not tell this process from another")
	}
}

func TestDivide(t *testing.T) {
	upTo := func(n int) (cores []int) {
		for core := range n {
			cores = append(cores, core)
		}
		return cores
	}
	for _, c := range []struct {
		allowed, server, client []int
		want                    string
	}{
		{upTo(32), nil, nil, "0-11 12-27"},
		{upTo(16), nil, nil, "0-11 12-15"},
		{upTo(8), nil, nil, " "},
		{upTo(8), []int{1, 2, 5}, nil, "1-2,5 0,3-4,6-7"},
		{upTo(8), nil, []int{0}, "1-7 0"},
		{upTo(2), upTo(2), nil, "0-1 "},
	} {
		server, client := Divide(c.allowed, c.server, c.client)
		if got := FormatCores(server) + " " + FormatCores(client); got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}
