// Package datadir keeps a folder to one process at a time and to one owner for
// good, by a lock and by a label: see docs/formats/label.md.
package datadir

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/terntables/tern/internal/base/atomicfile"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/timeline"
)

// Folder is a folder that this process holds. It is not safe for concurrent use.
type Folder struct {
	Path string

	lock   *os.File
	serial string // Of its device.
	label  Label  // As on the disk.
}

// Claim makes the folder if need be, locks it, and labels it as the owner's. It
// fails if the folder is in use or has another owner.
func Claim(ctx context.Context, path, owner string) (*Folder, error) {
	if err := atomicfile.MkdirAll(path, 0o755); err != nil {
		return nil, fmt.Errorf("cannot make the folder (%w): choose another --dir", err)
	}
	lock, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	f := &Folder{Path: path, lock: lock}
	f.serial = f.device()
	if err := f.claim(ctx, owner); err != nil {
		f.Release()
		return nil, err
	}
	return f, nil
}

// ReadLabel returns the label of a folder that another process may hold.
func ReadLabel(path string) (Label, error) {
	data, err := os.ReadFile(filepath.Join(path, labelName))
	if err != nil {
		return Label{}, err
	}
	return decodeLabel(data)
}

// ClaimLabelled is Claim for a folder that some node of a role has used. It returns that node's name too.
func ClaimLabelled(ctx context.Context, path, role string) (_ *Folder, name string, _ error) {
	label, err := ReadLabel(path)
	if err != nil {
		return nil, "", fmt.Errorf("%s is not the folder of a %s: %w", path, role, err)
	}
	name, ok := strings.CutPrefix(label.Owner, role+" ")
	if !ok {
		return nil, "", fmt.Errorf("the folder %s belongs to %s, not to a %s", path, label.Owner, role)
	}
	f, err := Claim(ctx, path, label.Owner)
	return f, name, err
}

func (f *Folder) claim(ctx context.Context, owner string) error {
	err := AwaitRelease(ctx, func() error { return syscall.Flock(int(f.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) })
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return fmt.Errorf("the folder %s is in use by another tern process: stop that one, or choose another --dir", f.Path)
	} else if err != nil {
		return fmt.Errorf("locking %s: %w", f.Path, err)
	}

	f.label, err = ReadLabel(f.Path)
	switch {
	case errors.Is(err, fs.ErrNotExist) && !f.hasData():
		return f.relabel(Label{Owner: owner}, false)
	case errors.Is(err, fs.ErrNotExist) || errs.Is(err, errs.Corrupt):
		// A node must be able to come back with a damaged disk. The label only guards against mistakes: the data
		// beside it has checks of its own. An earlier program would take the folder too, so Upgrade replaces the label.
		f.label = Label{Owner: owner, Earlier: true}
	case err != nil:
		return fmt.Errorf("%s: %w", f.LabelPath(), err)
	case f.label.Owner != owner:
		return fmt.Errorf("the folder %s belongs to %s, not to %s: if this is that node, as on a renamed host, give it its old --name, or else choose another --dir",
			f.Path, f.label.Owner, owner)
	}
	return nil
}

// hasData reports whether a master or a storage node has left anything in the folder. Their subfolders may be new file systems.
func (f *Folder) hasData() bool {
	return slices.ContainsFunc([]string{"etcd", "data"}, func(name string) bool {
		entries, _ := os.ReadDir(filepath.Join(f.Path, name)) // Whoever opens it reports the failure.
		return slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() != "lost+found" })
	})
}

// Label returns what the folder says of itself.
func (f *Folder) Label() Label { return f.label }

// LabelPath returns the file that holds the label.
func (f *Folder) LabelPath() string { return filepath.Join(f.Path, labelName) }

// Remember records the owner's cluster, and how far it has seen the masters' records go.
func (f *Folder) Remember(cluster string, seen timeline.Position) error {
	return f.relabel(Label{
		Owner: f.label.Owner, Cluster: cluster, Revision: seen.Revision, Timeline: seen.Timeline, Generation: seen.Generation, Tick: seen.Tick,
	}, true)
}

// NoteFounding records that the owner is about to found a cluster. Remember forgets that.
func (f *Folder) NoteFounding(cluster string) error {
	label := f.label
	label.Founding = cluster
	return f.relabel(label, false)
}

// Upgrade makes earlier programs refuse the folder. It must come before any other change to it. An owner's own folder stays its own.
func (f *Folder) Upgrade() error {
	if err := f.relabel(f.label, f.IsOwn()); err != nil {
		return fmt.Errorf("upgrading %s: %w", f.LabelPath(), err)
	}
	return nil
}

// relabel gives the label an Origin only if it marks. So a copy does not become the owner's own folder until the owner has followed its cluster there.
func (f *Folder) relabel(label Label, marks bool) error {
	if label.Origin, label.Earlier = f.label.Origin, false; label == f.label {
		return nil
	}
	encode := func(draft string) []byte {
		if label.Origin = ""; marks {
			label.Origin = f.Origin(filepath.Base(draft))
		}
		return label.encode()
	}
	if err := atomicfile.WriteKnowing(f.LabelPath(), encode, 0o666); err != nil {
		return err
	}
	f.label = label
	return nil
}

// GiveToOwner gives all that is in the folder to the folder's own user, after root has worked there.
func (f *Folder) GiveToOwner() error {
	info, err := f.lock.Stat()
	if err != nil {
		return err
	}
	owner, ok := info.Sys().(*syscall.Stat_t)
	if !ok || os.Geteuid() != 0 || owner.Uid == 0 {
		return nil
	}
	root, err := os.OpenRoot(f.Path) // No link leads out of it.
	if err != nil {
		return err
	}
	defer func() { _ = root.Close() }()
	return fs.WalkDir(root.FS(), ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return root.Lchown(path, int(owner.Uid), int(owner.Gid))
	})
}

// Release lets other processes claim the folder.
func (f *Folder) Release() { _ = f.lock.Close() }
