package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, failures ...error) {
	t.Helper()
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}

func TestRealAndMemoryAgree(t *testing.T) {
	for name, folder := range map[string]FS{"real": must(Open(filepath.Join(t.TempDir(), "a", "b"))), "memory": NewMemory().Mount()} {
		f := must(folder.Edit("old"))
		must(f.WriteAt([]byte("hello"), 2))
		check(t, f.WriteBack(2, 7), f.Sync(), f.Close(), folder.Rename("old", "new"), folder.SyncNames())
		if _, err := folder.Open("old"); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s: opening a missing file: %v", name, err)
		}
		if entries := must(folder.List()); !slices.Equal(entries, []Entry{{"new", 7}}) {
			t.Errorf("%s: listed %v", name, entries)
		}
		f, p := must(folder.Edit("new")), make([]byte, 10)
		if n, err := f.ReadAt(p, 1); string(p[:n]) != "\x00hello" || !errors.Is(err, io.EOF) {
			t.Errorf("%s: read %q, %v", name, p[:n], err)
		}
		check(t, f.Close(), folder.Remove("new"), folder.Close())
	}
}

func TestFolderIsLocked(t *testing.T) {
	path := t.TempDir()
	first := must(Open(path))
	if _, err := Open(path); err == nil {
		t.Fatal("opened twice")
	}
	check(t, first.Close())
	check(t, must(Open(path)).Close())
}

func TestCrashLosesWhatWasNotSynced(t *testing.T) {
	memory := NewMemory()
	folder := memory.Mount()
	f := must(folder.Edit("kept"))
	must(f.WriteAt([]byte("abc"), 0))
	check(t, f.Sync(), folder.SyncNames(), must(folder.Edit("unnamed")).Sync())
	must(f.WriteAt([]byte("def"), 3))
	memory.Crash(nil)
	if entries := must(memory.Mount().List()); !slices.Equal(entries, []Entry{{"kept", 3}}) || f.Sync() == nil {
		t.Fatalf("after a crash: %v", entries)
	}
}

func TestShredderFreesAllThatItIsGiven(t *testing.T) {
	const size = 2*freeStepBytes + 1
	path := filepath.Join(t.TempDir(), "file")
	give := func(s *pacedDeleter) (witness *os.File) {
		held := must(os.Create(path))
		witness = must(os.Open(path))
		check(t, held.Truncate(size), os.Remove(path))
		s.add(unlinkedFile{held, size})
		return witness
	}

	var busy pacedDeleter // With no room in its queue.
	busy.freeBytes = func() (int64, error) { return 0, nil }
	witness := give(&busy)
	if left := must(witness.Stat()).Size(); left != 0 || busy.waiting.Load() != 0 {
		t.Errorf("the caller left %d bytes, and %d count as waiting", left, busy.waiting.Load())
	}
	check(t, witness.Close())

	var s pacedDeleter
	stop := s.start(func() (int64, error) { return 1 << 40, nil })
	witness = give(&s)
	for must(witness.Stat()).Size() > 0 {
		time.Sleep(time.Millisecond)
	}
	check(t, witness.Close())
	for range 10 {
		check(t, give(&s).Close())
	}
	if stop(); s.waiting.Load() != 0 {
		t.Errorf("%d bytes wait after the end", s.waiting.Load())
	}
}

func TestRemoveSparesAnotherLink(t *testing.T) {
	const size = 3 * freeStepBytes
	path := t.TempDir()
	f := must(Open(path))
	file := must(f.Edit("one"))
	must(file.WriteAt([]byte{1}, size-1))
	check(t, file.Close(), os.Link(filepath.Join(path, "one"), filepath.Join(path, "two")), f.Remove("one"))
	for f.(*folder).deleter.waiting.Load() > 0 {
		time.Sleep(time.Millisecond)
	}
	if entries := must(f.List()); !slices.Equal(entries, []Entry{{"two", size}}) {
		t.Fatalf("left %v", entries)
	}
	check(t, f.Remove("two"), f.Close())
}

// B1147
func TestBugAnInterruptedCallIsTakenForAFailure(t *testing.T) {
	answers := []error{syscall.EINTR, syscall.EINTR, syscall.EIO, nil}
	err := uninterrupted(func() (err error) {
		err, answers = answers[0], answers[1:]
		return err
	})
	if !errors.Is(err, syscall.EIO) {
		t.Errorf("two interruptions and then a failure give %v", err)
	}
}
