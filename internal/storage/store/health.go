package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/storerpc"
)

const (
	// lookEvery is how often a node looks at its disk's room and health.
	lookEvery = time.Second
	// probation is how long a disk that has failed must work before it is used again.
	probation = 10 * time.Second
	// It must then take a new file as large as the one that failed, within these bounds.
	leastTrialBytes, mostTrialBytes = 64 << 10, 64 << 20
	// hungAfter is how long one small sync may take before that counts as a failure.
	hungAfter = 10 * time.Second
	// fillStep is the least change, in percent, that all other nodes are told of.
	fillStep = 2
)

var errHung = fmt.Errorf("a sync has not returned in %v", hungAfter)

// failure is the disk's latest.
type failure struct {
	err error
	at  time.Time
}

// diskFailed reports an error from writing to the disk, if there is one, and takes
// the node out of new writes.
func (s *store) diskFailed(what any, failures ...error) error {
	err := errors.Join(failures...)
	if err == nil {
		return nil
	}
	defer s.changed.Raise()
	if errors.Is(err, syscall.ENOSPC) && s.measure() == nil && s.space().full(false) {
		return errs.New(errs.Busy, "storage node %q is full: %w", s.Name, err)
	}
	s.failure.Store(&failure{err, time.Now()})
	return errs.New(errs.Unknown, "storage node %q cannot write %v: %w", s.Name, what, err)
}

func (s *store) failing() error {
	if s.hung.Load() {
		return errHung
	}
	if f := s.failure.Load(); f != nil {
		return f.err
	}
	return nil
}

func (s *store) probe(context.Context, *storerpc.To) (*rpc.None, error) {
	if s.hung.Load() {
		return nil, errHung // Each call that waited would hold a thread.
	}
	s.awaited.Add(1)
	defer s.awaited.Add(-1)
	return nil, s.tryDisk()
}

func (s *store) tryDisk() error {
	if s.space().free() == 0 {
		return s.diskFailed(probeName, s.tryOpening()) // It is known to be full, and may yet confirm reads.
	}
	return s.diskFailed(probeName, touch(s.FS, probeName, []byte{0}))
}

func (s *store) tryOpening() error {
	f, err := s.FS.Open(probeName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return f.Close()
}

// readFailed has the disk probed if a read's error may be the disk's. Where nobody writes, nothing else would find it dead.
func (s *store) readFailed(err error) {
	if _, ofDisk := errors.AsType[syscall.Errno](err); ofDisk {
		s.doubted.Store(true)
	}
}

// endProbation clears a failure that is old enough, if the disk now takes a new file. Overwriting
// the probe does not show that: it works under a quota, and on a thin volume whose pool is used up.
func (s *store) endProbation() {
	f := s.failure.Load()
	if f == nil || time.Since(f.at) < probation {
		return
	}
	bytes := min(max(s.failedAt.Load(), leastTrialBytes), mostTrialBytes, s.space().free()/4)
	if bytes > 0 {
		_ = s.diskFailed(trialName, s.writeTrial(bytes)) // It replaces f, unless the disk is merely full.
	}
	if s.failure.CompareAndSwap(f, nil) {
		s.failedAt.Store(0)
	}
}

func (s *store) writeTrial(bytes int64) error {
	f, err := s.FS.Edit(trialName)
	if err != nil {
		return err
	}
	piece := make([]byte, min(bytes, writeBackBytes))
	_, _ = rand.NewChaCha8([32]byte{}).Read(piece) // Zeros may take no room.
	for at := int64(0); at < bytes && err == nil; at += writeBackBytes {
		_, err = f.WriteAt(piece[:min(bytes-at, writeBackBytes)], at)
	}
	return errors.Join(err, f.Sync(), f.Close(), s.FS.Remove(trialName))
}

// watchDisk does the I/O on which the node's condition rests. It is apart from
// telling others of that condition, because it can hang.
func (s *store) watchDisk(ctx context.Context) {
	for counted := time.Now(); backoff.Sleep(ctx, lookEvery) == nil; s.changed.Raise() {
		watchdog := time.AfterFunc(hungAfter, func() { s.hung.Store(true); s.changed.Raise() })
		_ = s.diskFailed("its folder", s.measure())
		prompt := false // A failure ends only with a sync that a server would wait for.
		if s.doubted.Swap(false) || s.awaited.Load() > 0 || s.failing() != nil {
			began := time.Now()
			_ = s.tryDisk()
			prompt = time.Since(began) < lookEvery
		}
		due := time.Since(counted) >= s.countEvery() && s.appended.Swap(false)
		if due {
			due = s.diskFailed("its count", s.count.raise(s.FS)) == nil
		}
		if watchdog.Stop() && prompt {
			s.hung.Store(false)
			s.endProbation()
		}
		if due {
			counted = time.Now()
			if s.Registry.PutCount(ctx, s.Name, uint64(s.count)) != nil {
				s.appended.Store(true)
			}
		}
	}
}

// condition returns what to tell the others, given what they were last told.
func (s *store) condition(told registry.Condition) registry.Condition {
	now := s.space()
	c := registry.Condition{Full: now.full(told.Full), Fill: int(100 * now.used / max(now.size, now.used, 1))}
	c.NotesDamaged = s.notes.Damaged()
	if max(c.Fill-told.Fill, told.Fill-c.Fill) < fillStep {
		c.Fill = told.Fill
	}
	if c.MaxWrite = now.maxWrite(told.MaxWrite); c.Full && c.MaxWrite == 0 {
		c.MaxWrite = ampleBytes // Earlier versions say zero whenever they are full.
	}
	if err := s.failing(); err != nil {
		if c.Failure = told.Failure; c.Failure == "" {
			c.Failure = err.Error()
		}
	}
	return c
}

// reassess brings the node's record up to date, and reports whether it has changed.
func (s *store) reassess(record *registry.Store) bool {
	was, is := record.Condition, s.condition(record.Condition)
	wasBehind := record.Behind
	record.Condition, record.Behind = is, s.behind.Load()
	s.full.Store(is.Full)
	s.maxWrite.Store(is.MaxWrite)
	switch room := s.space(); {
	case is.Full && !was.Full:
		s.Log.Warn("the disk is full, so this node is out of new writes: drop some data, or add storage nodes", "used", room.used, "of", room.size)
	case was.Full && !is.Full:
		s.Log.Info("the disk has room again", "used", room.used, "of", room.size)
	}
	switch {
	case is.Failure != "" && was.Failure == "":
		s.Log.Error("the disk is failing, so this node is out of new writes: check the disk, or replace it", "error", is.Failure)
	case is.Failure == "" && was.Failure != "":
		s.Log.Info("the disk works again")
	}
	return is != was || record.Behind != wasBehind
}
