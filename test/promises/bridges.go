package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/terntables/tern"
)

// This file publishes readings to mosquitto through the faults. Every reading is published as a draft, and then with its final value.

// bridgedTables says how many bridges each table has. Several have one session, and stand by for each other.
// Each is killed about twice a minute.
var bridgedTables = map[string]int{"bridged": 2, "bridged-alone": 1}

// startBridges returns a function that stops publishing, and demands every reading that the broker confirmed.
func startBridges() (finish func()) {
	if !*bridges {
		return func() {}
	}
	sh(`cd %s; printf 'listener 1883 127.0.0.1\nallow_anonymous true\nmax_queued_messages 0\nset_tcp_nodelay true\n' >mosquitto.conf
		mosquitto -c mosquitto.conf >%s/broker.log 2>&1 &`, *work, *outDir)
	bridging, stopBridges := context.WithCancel(context.Background())
	publishing, stopPublisher := context.WithCancel(context.Background())
	var supervisors, publisher sync.WaitGroup
	for table, several := range bridgedTables {
		must(85, "table", "create", table, "r", "--cut", "truck-2", "--cut", "truck-4", "--cut", "truck-6")
		for number := 1; number <= several; number++ {
			path := filepath.Join(*outDir, fmt.Sprint("bridge-", number, "-", table, ".log"))
			supervisors.Go(func() { superviseBridge(bridging, table, number, path) })
			if !within(time.Minute, func() bool {
				said, _ := os.ReadFile(path)
				return strings.Contains(string(said), "writing what arrives")
			}) {
				giveUp("a bridge has not started: see %s", path)
			}
		}
	}
	published := map[string]bool{}
	publisher.Go(func() {
		for rest(publishing, 200*time.Millisecond) {
			publishReadings(published)
		}
	})
	return func() {
		stopPublisher()
		publisher.Wait()
		for table := range bridgedTables {
			var err error
			if !within(time.Minute, func() bool { err = auditBridged(table, published); return err == nil }) {
				broken(85, "in table %s, a minute after the last message: %v", table, err)
			}
		}
		count("audits of the bridges' table", 85)
		stopBridges()
		supervisors.Wait()
	}
}

func superviseBridge(running context.Context, table string, number int, path string) {
	out, err := os.Create(path)
	if err != nil {
		giveUp("%v", err)
	}
	defer func() { _ = out.Close() }()
	for rest(running, time.Second) {
		life, cancel := context.WithTimeout(running, 5*time.Second+rand.N(50*time.Second))
		cmd := exec.CommandContext(life, filepath.Join(*work, "tern"), "ingest", "mqtt", table, "--broker", "tcp://127.0.0.1:1883",
			"--topic", "fleet/{device}", "--key", "{device}#{id:text}", "--time", "time", "--time-unit", "ms", fmt.Sprint("--standby=", bridgedTables[table] > 1))
		cmd.Env = append(operatorsEnvironment(), "TERN_MASTERS="+joined(nodes[1:5], (*node).addr))
		cmd.Stdout, cmd.Stderr = out, out
		record("bridge ended", []any{table, number, text(cmd.Run())}) // One that starts in an outage may give up.
		count("starts of bridges")
		cancel()
	}
}

func publishReadings(published map[string]bool) {
	var messages strings.Builder
	device, first := fmt.Sprint("truck-", rand.IntN(8)), len(published)
	for id := first; id < first+20; id++ {
		for _, value := range []string{"draft", "final"} {
			fmt.Fprintf(&messages, `{"id": "%d", "time": %d, "v": "%s %s#%[1]d"}`+"\n", id, origin.UnixMilli()+int64(id), value, device)
		}
		published[fmt.Sprint(device, "#", id)] = true
	}
	sh(`printf %%s '%s' | mosquitto_pub -h 127.0.0.1 -t fleet/%s -q 1 -l`, messages.String(), device)
	record("published", []any{device, first, len(published)})
	count("batches of 20 readings published")
}

func auditBridged(table string, published map[string]bool) error {
	ctx, cancel := limited(patience)
	defer cancel()
	saw := map[string][]string{}
	for row, err := range anyClient().Table(table).Scan(ctx, tern.All()) {
		if err != nil {
			return err
		}
		for _, c := range row.Cells {
			if string(c.Qualifier) == "v" {
				saw[string(row.Key)] = append(saw[string(row.Key)], string(c.Value))
			}
		}
	}
	return judgeBridged(published, saw)
}

// judgeBridged takes the versions that each row has.
func judgeBridged(published map[string]bool, saw map[string][]string) error {
	for key := range published {
		if got := saw[key]; len(got) != 1 || got[0] != "final "+key {
			return fmt.Errorf("%s has %q; %d rows are there, of %d", key, got, len(saw), len(published))
		}
	}
	if len(saw) > len(published) {
		return fmt.Errorf("%d rows were never published", len(saw)-len(published))
	}
	return nil
}
