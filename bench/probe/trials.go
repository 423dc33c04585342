package main

import (
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

// The kinds of trial.
const (
	roundTrip = "round_trip"
	fetch     = "fetch"   // A round trip whose answer is as large as a day's scan.
	fanOut    = "fan_out" // The slowest of a round trip to each host at once. A wide batch waits for two of those.
	diskSync  = "sync"
	stall     = "stall" // How far a short sleep overran.
)

const (
	port       = "7098"
	smallBytes = 256
	fetchBytes = 96 << 10
	syncBytes  = 4096
	patience   = 3 * time.Second
	nap        = 5 * time.Millisecond
)

// trials gathers times. The zero value is ready.
type trials struct {
	mu     sync.Mutex
	micros map[string][]int64
}

func (t *trials) add(kind string, took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.micros == nil {
		t.micros = map[string][]int64{}
	}
	t.micros[kind] = append(t.micros[kind], took.Microseconds())
}

func (t *trials) take() (micros map[string][]int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	micros, t.micros = t.micros, nil
	return micros
}

// start makes, in each second, about 40 round trips, 10 fetches and 20 syncs.
func (t *trials) start(listen, dir string, hosts []string) {
	go answer(must(net.Listen("tcp", net.JoinHostPort(listen, port))))
	for _, host := range hosts {
		go t.call(roundTrip, host, smallBytes, time.Duration(len(hosts))*time.Second/40)
		go t.call(fetch, host, fetchBytes, time.Duration(len(hosts))*time.Second/10)
	}
	if dir != "" {
		go t.sync(must(os.Create(filepath.Join(dir, "probe.syncs"))), time.Second/20)
	}
	go t.sleep()
}

func answer(listener net.Listener) {
	for reply := make([]byte, fetchBytes); ; {
		conn := must(listener.Accept())
		go func() {
			for size := uint32(0); binary.Read(conn, binary.BigEndian, &size) == nil; {
				_, _ = conn.Write(reply[:min(size, fetchBytes)]) // The next read fails too.
			}
			_ = conn.Close()
		}()
	}
}

// call times answers on a standing connection. A host that is down adds no times.
func (t *trials) call(kind, host string, size uint32, every time.Duration) {
	for reply := make([]byte, size); ; time.Sleep(time.Second) {
		conn, err := net.DialTimeout("tcp", net.JoinHostPort(host, port), patience)
		if err != nil {
			continue
		}
		for err == nil {
			time.Sleep(rand.N(2 * every))
			began := time.Now()
			if err = exchange(conn, reply); err == nil {
				t.add(kind, time.Since(began))
			}
		}
		_ = conn.Close()
	}
}

func exchange(conn net.Conn, reply []byte) error {
	_ = conn.SetDeadline(time.Now().Add(patience))
	_ = binary.Write(conn, binary.BigEndian, uint32(len(reply))) // The read fails too.
	_, err := io.ReadFull(conn, reply)
	return err
}

// fan keeps a schedule, as writers do, so a stall counts for each trial that falls due during it. It ends when a host fails.
func (t *trials) fan(hosts []string, every time.Duration) {
	conns := make([]net.Conn, len(hosts))
	for i, host := range hosts {
		for ; conns[i] == nil; time.Sleep(every) {
			conns[i], _ = net.DialTimeout("tcp", net.JoinHostPort(host, port), patience) // It may have yet to start.
		}
	}
	var failed atomic.Bool
	for due := time.Now(); !failed.Load(); {
		time.Sleep(time.Until(due))
		var all sync.WaitGroup
		for _, conn := range conns {
			all.Go(func() { failed.CompareAndSwap(false, exchange(conn, make([]byte, smallBytes)) != nil) })
		}
		all.Wait()
		for now := time.Now(); due.Before(now) && !failed.Load(); due = due.Add(every) {
			t.add(fanOut, now.Sub(due))
		}
	}
}

func (t *trials) sync(file *os.File, every time.Duration) {
	for page := make([]byte, syncBytes); ; time.Sleep(rand.N(2 * every)) {
		began := time.Now()
		must(file.WriteAt(page, 0))
		check(file.Sync())
		t.add(diskSync, time.Since(began))
	}
}

func (t *trials) sleep() {
	for last := time.Now(); ; {
		time.Sleep(nap)
		now := time.Now()
		if over := now.Sub(last) - nap; over >= time.Millisecond {
			t.add(stall, over)
		}
		last = now
	}
}
