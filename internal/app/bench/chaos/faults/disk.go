package faults

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
)

const (
	rejoinWait = time.Minute // For a damaged master, during which the other masters are spared.
	rotOneIn   = 3           // Of a store's files.
)

// AwaitRepair does what `tern check --wait` does. When ctx ends it returns the last complaint.
func AwaitRepair(ctx context.Context, admin *tern.Client) (complaint error) {
	for {
		report, err := admin.Check(ctx)
		switch {
		case err == nil && len(report.Problems) == 0:
			return nil
		case err == nil:
			complaint = fmt.Errorf("%d problems: %.2000s", len(report.Problems), strings.Join(report.Problems, "; "))
		case complaint == nil || ctx.Err() == nil:
			complaint = err
		}
		if !sleep(ctx, 10*pollEvery) {
			return complaint
		}
	}
}

// damage harms one node's folder, and returns once the cluster says that it is whole again.
func (s *Schedule) damage(ctx context.Context, r *rand.Rand, kind Kind) (err error) {
	node := oneOf(r, s.Nodes.withRole(local.Store))
	if masters := s.Nodes.withRole(local.Master); kind != Rot && len(masters) > 1 && r.IntN(3) == 0 {
		node = oneOf(r, masters)
	}
	switch kind {
	case Wipe:
		err = s.whileDown(ctx, kind, node, func() error { return errors.Join(os.RemoveAll(node.Dir), os.Mkdir(node.Dir, 0o700)) })
	case Rollback:
		err = s.rollBack(ctx, node, between(r, time.Second, 5*time.Second))
	default:
		err = s.rot(ctx, rand.New(rand.NewPCG(r.Uint64(), 0)), node)
	}
	if err != nil {
		return fmt.Errorf("%s of %s: %w", kind, node.Name, err)
	}
	if s.Nodes.AwaitHealth(ctx) == nil && AwaitRepair(ctx, s.Admin) == nil {
		s.Tell("check passes after the damage to " + node.Name)
		if node.Role == local.Store && (kind == Wipe || kind == Rollback && s.secondUnconfirmed(node)) {
			s.confirmFolder(ctx, node)
		}
	}
	return nil
}

// secondUnconfirmed reports whether another storage node than this one has been rolled back and left unconfirmed.
// With three such folders a volume rightly waits for a person, so only the first is left so.
func (s *Schedule) secondUnconfirmed(node local.Node) bool {
	if _, rolledBack := s.replaced.Load(node.Name); !rolledBack { // Its copy was no snapshot.
		return false
	}
	s.unconfirmed.CompareAndSwap(nil, &node.Name)
	return *s.unconfirmed.Load() != node.Name
}

// confirmFolder does a person's part. A wipe may have come just after an orderly stop, and the next such node would
// wait for this word. The folder has been refilled, so no volume waits for the earlier one, and nothing is given up.
func (s *Schedule) confirmFolder(ctx context.Context, node local.Node) {
	for {
		if err := s.Admin.ForgetDisk(ctx, node.Name); err == nil || errors.Is(err, tern.ErrPrecondition) || !sleep(ctx, 10*pollEvery) {
			return
		}
	}
}

// Attend does a person's part until stop is called: it gives up a folder that a fault has destroyed, if the status says that a recovery waits for it.
func (s *Schedule) Attend(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var attending sync.WaitGroup
	attending.Go(func() {
		for sleep(ctx, 10*pollEvery) {
			s.giveUpAwaitedFolders(ctx)
		}
	})
	return func() {
		cancel()
		attending.Wait()
	}
}

func (s *Schedule) giveUpAwaitedFolders(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, Lease)
	defer cancel()
	status, err := s.Admin.Status(ctx)
	if err != nil {
		return
	}
	for _, need := range status.Needs {
		what, _, _ := strings.Cut(need, ": ")
		_, awaited, _ := strings.Cut(what, "recovery waits for ")
		for name := range strings.SplitSeq(awaited, ", ") {
			if _, destroyed := s.replaced.Load(name); destroyed && s.Admin.ForgetDisk(ctx, name) == nil {
				s.Tell("give up the earlier folder of " + name)
			}
		}
	}
}

// whileDown kills a node, harms its folder, and starts it again.
func (s *Schedule) whileDown(ctx context.Context, kind Kind, node local.Node, harm func() error) error {
	if node.Role == local.Master {
		s.masters.Lock()
		defer s.masters.Unlock()
		if s.Nodes.AwaitHealth(ctx) != nil {
			return nil
		}
	}
	s.count(kind, node.Name)
	s.Nodes.hold(syscall.SIGKILL, node)
	err := harm()
	if kind != Rot && node.Role == local.Store {
		s.replaced.Store(node.Name, nil)
	}
	s.restart(node)
	for deadline := time.Now().Add(rejoinWait); node.Role == local.Master && time.Now().Before(deadline); {
		if s.Nodes.healthy(ctx, node) || !sleep(ctx, pollEvery) {
			break
		}
	}
	return err
}

// rollBack copies the folder of a running node, as a snapshot of its disk would, and later puts the copy back.
func (s *Schedule) rollBack(ctx context.Context, node local.Node, age time.Duration) error {
	old := node.Dir + ".old"
	defer func() { _ = os.RemoveAll(old) }()
	s.Tell("copy the folder of " + node.Name)
	err := s.Nodes.frozen(node, func() error { return os.CopyFS(old, os.DirFS(node.Dir)) })
	if errors.Is(err, fs.ErrNotExist) {
		return nil // A deletion was under way, so the copy is no snapshot.
	}
	if err != nil || !sleep(ctx, age) {
		return err
	}
	return s.whileDown(ctx, Rollback, node, func() error { return errors.Join(os.RemoveAll(node.Dir), os.Rename(old, node.Dir)) })
}

// rot flips bits under a running store, or flips bits and cuts files short while it is down.
func (s *Schedule) rot(ctx context.Context, r *rand.Rand, node local.Node) error {
	down := r.IntN(2) == 0
	harm := func() error {
		return filepath.WalkDir(node.Dir, func(path string, entry fs.DirEntry, err error) error {
			// The label says whose folder it is, and a node is right to refuse one that is not its own.
			if err == nil && entry.Type().IsRegular() && entry.Name() != "LABEL" && r.IntN(rotOneIn) == 0 {
				err = s.rotFile(r, path, down && r.IntN(2) == 0)
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil // It has just been collected.
			}
			return err
		})
	}
	if down {
		return s.whileDown(ctx, Rot, node, harm)
	}
	s.count(Rot, node.Name+", running")
	return harm()
}

func (s *Schedule) rotFile(r *rand.Rand, path string, truncate bool) (err error) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	info, err := f.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	at := r.Int64N(info.Size())
	if truncate {
		s.Tell(fmt.Sprintf("cut %s from %d to %d bytes", path, info.Size(), at))
		return f.Truncate(at)
	}
	s.Tell(fmt.Sprintf("flip a bit of %s, at byte %d of %d", path, at, info.Size()))
	var b [1]byte
	if _, err := f.ReadAt(b[:], at); err != nil {
		return err
	}
	b[0] ^= 1 << r.IntN(8)
	_, err = f.WriteAt(b[:], at)
	return err
}
