// Package meter reads what processes have used, from Linux's /proc, and decides
// which cores they get.
package meter

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
)

// ticksPerSecond is the unit of CPU time in /proc, whatever the kernel's own is.
const ticksPerSecond = 100

// Usage is what some processes have used since they started, summed. A figure
// that could not be read for every one of them is NaN, and so is all that is
// worked out from it.
type Usage struct {
	CPUSeconds    float64 // User and system.
	DiskBytes     float64 // Handed to a block device, less what was deleted before it got there.
	PeakBytes     float64 // The sum of each process's largest resident set.
	ResidentBytes float64 // The sum of their resident sets now.
}

// Processes is a set of process IDs on this machine. Nothing can be said of none.
type Processes []int

// Self returns this process.
func Self() Processes { return Processes{os.Getpid()} }

// Usage reads the processes' counters.
func (ps Processes) Usage() Usage {
	if len(ps) == 0 {
		return Usage{math.NaN(), math.NaN(), math.NaN(), math.NaN()}
	}
	var u Usage
	for _, pid := range ps {
		io, status := read(pid, "io"), read(pid, "status")
		u.CPUSeconds += cpuTicks(read(pid, "stat")) / ticksPerSecond
		u.DiskBytes += labelled(io, "write_bytes:") - labelled(io, "cancelled_write_bytes:")
		u.PeakBytes += labelled(status, "VmHWM:") * 1024
		u.ResidentBytes += labelled(status, "VmRSS:") * 1024
	}
	return u
}

// StolenSeconds returns for how long this machine's cores have had work while its host ran
// something else. It is zero on real machines.
func StolenSeconds() float64 {
	stat, _ := os.ReadFile("/proc/stat")
	return stolenTicks(stat) / ticksPerSecond
}

func stolenTicks(stat []byte) float64 {
	const column = 8 // Of the first line, which sums all cores.
	first, _, _ := bytes.Cut(stat, []byte("\n"))
	if fields := bytes.Fields(first); len(fields) > column {
		return number(fields[column])
	}
	return math.NaN()
}

// Runs reports whether a process on this machine has the given ID and arguments.
func Runs(pid int, argv []string) bool {
	return len(argv) > 0 && string(read(pid, "cmdline")) == strings.Join(argv, "\x00")+"\x00"
}

// read returns nil if the file cannot be read, which leads to a NaN.
func read(pid int, file string) []byte {
	data, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file))
	return data
}

// cpuTicks sums the user and system time of a process and of its ended children.
func cpuTicks(stat []byte) float64 {
	const first, count = 11, 4 // Counted from after the name, which may hold spaces.
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(fields) < first+count {
		return math.NaN()
	}
	sum := 0.0
	for _, field := range fields[first : first+count] {
		sum += number(field)
	}
	return sum
}

// labelled returns the number on the line that starts with label.
func labelled(text []byte, label string) float64 {
	for line := range bytes.Lines(text) {
		if fields := bytes.Fields(line); len(fields) >= 2 && string(fields[0]) == label {
			return number(fields[1])
		}
	}
	return math.NaN()
}

func number(text []byte) float64 {
	n, err := strconv.ParseFloat(string(text), 64)
	if err != nil {
		return math.NaN()
	}
	return n
}
