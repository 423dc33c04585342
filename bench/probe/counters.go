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
	at           time.Time
	busy, stolen int64
	processes    map[string]process // By folder.
	tcp          map[string]int64
}

type process struct {
	role            string
	ticks, resident int64
}

func readCounters(network string) counters {
	c := counters{at: time.Now(), processes: map[string]process{}, tcp: map[string]int64{}}
	if cpu := strings.Fields(text("/proc/stat")); len(cpu) > 8 {
		c.busy, c.stolen = sum(cpu[1], cpu[2], cpu[3], cpu[6], cpu[7]), sum(cpu[8])
	}
	folders, _ := filepath.Glob("/proc/[0-9]*")
	for _, folder := range folders {
		role := roleOf(strings.Split(text(folder+"/cmdline"), "\x00"), network)
		if role == "" {
			continue
		}
		stat := text(folder + "/stat")
		if f := strings.Fields(stat[strings.LastIndexByte(stat, ')')+1:]); len(f) > 21 {
			c.processes[folder] = process{role, sum(f[11], f[12]), sum(f[21]) * int64(os.Getpagesize())}
		}
	}
	var tcp [][]string // The names, and then the values.
	for line := range strings.Lines(text("/proc/net/snmp")) {
		if strings.HasPrefix(line, "Tcp:") {
			tcp = append(tcp, strings.Fields(line))
		}
	}
	for i := 0; len(tcp) == 2 && i < len(tcp[0]); i++ {
		if name, ok := tcpNames[tcp[0][i]]; ok {
			c.tcp[name] = sum(tcp[1][i])
		}
	}
	return c
}

var tcpNames = map[string]string{"OutSegs": "sent", "RetransSegs": "resent", "ActiveOpens": "dialled"}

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
	s := second{End: c.at, Seconds: c.at.Sub(before.at).Seconds(), CPU: map[string]float64{}, Resident: map[string]int64{}, TCP: map[string]int64{}}
	ticks := map[string]int64{"busy": c.busy - before.busy, "stolen": c.stolen - before.stolen}
	for folder, p := range c.processes {
		ticks[p.role] += p.ticks - before.processes[folder].ticks
		s.Resident[p.role] = max(s.Resident[p.role], p.resident)
	}
	for role, n := range ticks {
		s.CPU[role] = float64(n) / ticksPerSecond
	}
	for name, n := range c.tcp {
		s.TCP[name] = n - before.tcp[name]
	}
	return s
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
