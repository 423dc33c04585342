package wal_test

import (
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/store/storetest"
	"github.com/terntables/tern/internal/storage/wal"
)

func harmMarks(n *storetest.Node, harm func([]byte) []byte) {
	n.Disk.Damage(func(name string, data []byte) []byte {
		if strings.Contains(name, ".mark") && len(data) > 0 {
			return harm(data)
		}
		return data
	})
}

func TestADamagedMarkIsNoDoubt(t *testing.T) {
	for name, harm := range map[string]func([]byte) []byte{
		"emptied":         func(data []byte) []byte { return data[:0] },
		"cut in a slot":   func(data []byte) []byte { return data[:len(data)-5] },
		"zeros":           func(data []byte) []byte { return make([]byte, len(data)) },
		"ones":            func(data []byte) []byte { return []byte(strings.Repeat("\xff", len(data))) },
		"raised by a bit": func(data []byte) []byte { data[3] ^= 1; data[len(data)-9] ^= 1; return data },
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, 3, large)
			f.write(10)
			f.settle()
			f.cutPowerForGood(func() { harmMarks(f.Nodes[0], harm) })
			f.must(f.trySeal())
			f.checkLog()
		})
	}
}

// The last two records are cut off, so either slot is ahead of the log.
func TestOneSoundSlotOfAMarkShowsALoss(t *testing.T) {
	for _, slot := range []int{0, 512} {
		t.Run(fmt.Sprint(slot), func(t *testing.T) {
			f := start(t, 3, large)
			f.write(10)
			f.settle()
			before := f.writer.BytesAfter(0)
			f.etcd.down.Store(true)
			f.Nodes[1].Freeze()
			f.write(2)
			f.cutPowerForGood(func() {
				harmLogs(f.Nodes[0], func(data []byte) []byte { return data[:before] })
				harmMarks(f.Nodes[0], func(data []byte) []byte { data[slot] ^= 1; return data })
			})
			f.wantKind(f.trySeal(), errs.Corrupt)
		})
	}
}

// Each seal reads the other logs' ends too, and finds them as the power cut and the earlier seals' mends have left them.
func TestPowerCutsAmidBusyLogsAndTheirSealsAreNoDoubt(t *testing.T) {
	for round := range 4 {
		t.Run(fmt.Sprint(round), func(t *testing.T) {
			f := start(t, 3, large)
			random, logs := f.random(), []*fixture{f}
			for range 2 {
				other, client := *f, f.Client()
				other.log = ids.Log{Writer: f.Join()}
				var err error
				other.writer, err = wal.Open(f.ctx, wal.Config{
					Log: other.log, Files: client, Creator: client.NewCreator(other.log.Writer), Registry: f.Registry, Logger: slog.New(slog.DiscardHandler),
				})
				f.must(err)
				t.Cleanup(other.writer.Close)
				logs = append(logs, &other)
			}
			for _, log := range logs {
				log.write(10)
			}
			for _, log := range logs {
				log.awaitProgress()
			}
			var stops []func()
			for _, log := range logs {
				stops = append(stops, log.load())
			}
			for _, log := range logs {
				f.eventually(func() error {
					if log.writer.Durable() < 50 {
						return errs.New(errs.Busy, "not yet")
					}
					return nil
				})
			}
			for _, n := range f.Nodes {
				n.Freeze() // Or a log would have the time to leave out the first that goes.
			}
			for _, n := range f.Nodes {
				n.Crash(random)
			}
			for i, log := range logs {
				stops[i]()
				log.writer.Close()
			}
			f.cutPowerForGood(func() {})
			for i, log := range logs {
				if i > 0 {
					log.declareDead()
				}
				f.must(log.trySeal())
				f.Nodes[i%2].Crash(random)
				f.Nodes[i%2].Start()
				log.checkLog()
			}
		})
	}
}

// lastBlock is a disk whose last block has gone to a log, while it is set. So the first write of a mark fails, and the disk is full.
type lastBlock struct {
	disk.FS
	memory *disk.Memory
	set    *atomic.Bool
	failed *atomic.Int32
}

func (d lastBlock) Edit(name string) (disk.File, error) {
	f, err := d.FS.Edit(name)
	if err == nil && strings.Contains(name, ".mark") {
		f = blocklessMark{f, d}
	}
	return f, err
}

type blocklessMark struct {
	disk.File
	on lastBlock
}

func (m blocklessMark) WriteAt(p []byte, at int64) (int, error) {
	if size, _ := m.Size(); size > 0 || !m.on.set.Load() {
		return m.File.WriteAt(p, at)
	}
	m.on.memory.SetFull(true)
	m.on.failed.Add(1)
	return 0, syscall.ENOSPC
}

func TestAWriteWaitsForRoomForItsMark(t *testing.T) {
	f := start(t, 3, large)
	var set atomic.Bool
	var failed atomic.Int32
	set.Store(true)
	for _, n := range f.Nodes {
		n.Kill()
		n.Wrap = func(folder disk.FS) disk.FS { return lastBlock{folder, n.Disk, &set, &failed} }
		n.Start()
	}
	position := f.appendNext()
	f.eventually(func() error {
		if failed.Load() < 2 {
			return errs.New(errs.Busy, "not yet")
		}
		return nil
	})
	if f.writer.Durable() >= position {
		t.Fatal("a write is acknowledged that no mark covers")
	}
	set.Store(false)
	f.eventually(func() error {
		for _, n := range f.Nodes {
			n.Disk.SetFull(false)
		}
		if f.writer.Durable() < position {
			return errs.New(errs.Busy, "not yet")
		}
		return nil
	})
	f.seal()
	f.checkLog()
}
