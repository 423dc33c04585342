package main

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// ticksPerSecond is the unit of CPU time in /proc.
const ticksPerSecond = 100

// counters is a reading of Linux's /proc. What cannot be read counts as zero.
type counters struct {
	at        time.Time
	machine   map[string]int64   // Ticks, by what the cores did.
	processes map[string]process // By folder.
	tcp       map[string]int64
	pressure  map[string]int64 // Microseconds.
	moved     map[string]int64 // Bytes.
}

type process struct {
	role                   string
	user, kernel, resident int64
}

func readCounters(network string) counters {
	c := counters{at: time.Now(), processes: map[string]process{}}
	c.machine, c.pressure = machineTicks(text("/proc/stat")), map[string]int64{}
	for _, resource := range []string{"cpu", "io", "memory"} {
		c.pressure[resource] = waited(text("/proc/pressure/" + resource))
	}
	c.moved = movedBytes(text("/proc/net/netstat"), text("/proc/vmstat"))
	folders, _ := filepath.Glob("/proc/[0-9]*")
	for _, folder := range folders {
		role := roleOf(strings.Split(text(folder+"/cmdline"), "\x00"), network)
		if role == "" {
			continue
		}
		stat := text(folder + "/stat")
		if f := strings.Fields(stat[strings.LastIndexByte(stat, ')')+1:]); len(f) > 21 {
			c.processes[folder] = process{role, sum(f[11]), sum(f[12]), sum(f[21]) * int64(os.Getpagesize())}
		}
	}
	tcp := table(text("/proc/net/snmp"), "Tcp:")
	c.tcp = map[string]int64{"sent": tcp["OutSegs"], "resent": tcp["RetransSegs"], "dialled": tcp["ActiveOpens"]}
	return c
}

// machineTicks reads /proc/stat. "busy" is the sum of "user", "kernel" and "interrupts".
func machineTicks(stat string) map[string]int64 {
	cpu := strings.Fields(stat)
	if len(cpu) <= 8 {
		return nil
	}
	return map[string]int64{
		"busy": sum(cpu[1], cpu[2], cpu[3], cpu[6], cpu[7]), "user": sum(cpu[1], cpu[2]), "kernel": sum(cpu[3]), "interrupts": sum(cpu[6], cpu[7]),
		"idle": sum(cpu[4]), "idle_for_disk": sum(cpu[5]), "stolen": sum(cpu[8]),
	}
}

// waited reads a file of /proc/pressure, for the time in which some thread has waited.
func waited(pressure string) int64 {
	some, _, _ := strings.Cut(pressure, "\n")
	_, total, _ := strings.Cut(some, "total=")
	return sum(total)
}

// movedBytes counts what is sent to this machine itself too, and twice what goes through a tunnel.
func movedBytes(netstat, vmstat string) map[string]int64 {
	moved := map[string]int64{"sent": table(netstat, "IpExt:")["OutOctets"]}
	for line := range strings.Lines(vmstat) {
		if kib, ok := strings.CutPrefix(strings.TrimSpace(line), "pgpgout "); ok {
			moved["written"] = sum(kib) << 10
		}
	}
	return moved
}

// table reads the two lines of a file in /proc/net that begin with a prefix: the names, and then the values.
func table(file, prefix string) map[string]int64 {
	var rows [][]string
	for line := range strings.Lines(file) {
		if strings.HasPrefix(line, prefix) {
			rows = append(rows, strings.Fields(line))
		}
	}
	values := map[string]int64{}
	for i := 0; len(rows) == 2 && i < min(len(rows[0]), len(rows[1])); i++ {
		values[rows[0][i]] = sum(rows[1][i])
	}
	return values
}

// roleOf returns "" for a process that is not counted by itself.
func roleOf(argv []string, network string) string {
	switch program := filepath.Base(argv[0]); {
	case program == network:
		return "network"
	case program == "probe":
		return program
	case strings.HasPrefix(program, "tern") && len(argv) > 1 && slices.Contains([]string{"master", "server", "store", "bench"}, argv[1]):
		return argv[1]
	}
	return ""
}

func (c counters) since(before counters) second {
	s := second{End: c.at, Seconds: c.at.Sub(before.at).Seconds(), CPU: map[string]float64{}, Resident: map[string]int64{}}
	ticks := rise(c.machine, before.machine)
	for folder, p := range c.processes {
		was := before.processes[folder]
		ticks[p.role] += p.user + p.kernel - was.user - was.kernel
		ticks[p.role+"_in_kernel"] += p.kernel - was.kernel
		s.Resident[p.role] = max(s.Resident[p.role], p.resident)
	}
	for role, n := range ticks {
		s.CPU[role] = float64(n) / ticksPerSecond
	}
	s.TCP, s.Waited, s.Moved = rise(c.tcp, before.tcp), rise(c.pressure, before.pressure), rise(c.moved, before.moved)
	return s
}

func rise(now, before map[string]int64) map[string]int64 {
	risen := map[string]int64{}
	for name, n := range now {
		risen[name] = n - before[name]
	}
	return risen
}

func text(path string) string {
	data, _ := os.ReadFile(path) // A process may just have ended.
	return string(data)
}

func sum(numbers ...string) (total int64) {
	for _, number := range numbers {
		n, _ := strconv.ParseInt(number, 10, 64)
		total += n
	}
	return total
}
