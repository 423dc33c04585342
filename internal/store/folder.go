package store

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"net/url"
	"strings"

	"github.com/terntables/tern/internal/disk"
	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/stored"
	"github.com/terntables/tern/internal/storerpc"
)

const (
	// A folder's identity is the name of an empty file, where neither a flipped
	// bit in a data block nor a truncation can reach it.
	identityPrefix = "identity."
	folderFormat   = "1"

	partialSuffix = ".partial"
	probeName     = "probe"
)

// claimFolder checks that the folder is this node's, or makes an empty one so. It
// returns the disk's identity.
func claimFolder(folder disk.FS, cluster, node string) (string, error) {
	entries, err := folder.List()
	if err != nil {
		return "", err
	}
	identity, holdsFiles := "", false
	for _, e := range entries {
		if _, ok := stored.ParseName(e.Name); ok {
			holdsFiles = true
		} else if strings.HasPrefix(e.Name, identityPrefix) {
			identity = e.Name
		}
	}
	if identity == "" {
		if holdsFiles {
			return "", errs.New(errs.Precondition,
				"the folder holds data but no %s* file to say whose: put that file back, or use an empty folder", identityPrefix)
		}
		identity = identityPrefix + strings.Join([]string{folderFormat, cluster, rand.Text(), url.PathEscape(node)}, ".")
		if err := touch(folder, identity, nil); err != nil {
			return "", err
		}
	}
	id, err := checkIdentity(identity, cluster, url.PathEscape(node))
	if err != nil {
		return "", err
	}
	for _, e := range entries {
		if name, ok := strings.CutSuffix(e.Name, partialSuffix); ok {
			if _, ours := stored.ParseName(name); ours {
				err = errors.Join(err, folder.Remove(e.Name))
			}
		}
	}
	return id, errors.Join(err, folder.SyncNames())
}

func checkIdentity(identity, cluster, node string) (string, error) {
	switch field := strings.SplitN(strings.TrimPrefix(identity, identityPrefix), ".", 4); {
	case len(field) != 4 || field[0] != folderFormat:
		return "", errs.New(errs.Precondition,
			"the folder is marked %s, and this program knows only format %s: run the version that made it", identity, folderFormat)
	case field[1] != cluster:
		return "", errs.New(errs.Precondition,
			"the folder belongs to cluster %s, but these masters are of cluster %s: check their addresses and their folders, or use an empty folder",
			field[1], cluster)
	case field[3] != node:
		return "", errs.New(errs.Precondition,
			"the folder belongs to storage node %q, not %q: start the node under that name, or use an empty folder", field[3], node)
	default:
		return field[2], nil
	}
}

func touch(folder disk.FS, name string, contents []byte) error {
	f, err := folder.Edit(name)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(contents, 0)
	return errors.Join(err, f.Sync(), f.Close())
}

func (s *store) open(name stored.Name) (disk.File, error) {
	f, err := s.FS.Open(name.String())
	if errors.Is(err, fs.ErrNotExist) {
		err = errs.New(errs.NotFound, "storage node %q has no copy of %v", s.Name, name)
	}
	return f, err
}

func (s *store) read(_ context.Context, r *storerpc.ReadRequest, peer *rpc.Peer) error {
	if r.Offset < 0 || r.Bytes < 0 || r.Bytes > rpc.MaxFrameBytes {
		return errs.New(errs.Invalid, "cannot read %d bytes at offset %d", r.Bytes, r.Offset)
	}
	f, err := s.open(r.Name)
	if err != nil {
		return err
	}
	defer func() { _ = f.Close() }()
	size, err := f.Size()
	if err != nil {
		return err
	}
	data := make([]byte, max(0, min(int64(r.Bytes), size-r.Offset)))
	n, err := f.ReadAt(data, r.Offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	peer.SendLast(data[:n])
	return nil
}

func (s *store) list(_ context.Context, r *storerpc.ListRequest) (*storerpc.ListReply, error) {
	// What is being written is noted first, so that a file that is finished
	// meanwhile shows up one way or the other.
	writing, synced := s.inProgress(r)
	reply := new(storerpc.ListReply)
	for name := range writing {
		reply.Entries = append(reply.Entries, storerpc.Entry{Name: name, Bytes: synced[name], Writing: true})
	}
	for _, e := range s.inventory.list(r) {
		if bytes, known := synced[e.Name]; known {
			e.Bytes = min(e.Bytes, bytes)
		}
		if !writing[e.Name] {
			reply.Entries = append(reply.Entries, e)
		}
	}
	return reply, nil
}

// inProgress leaves out fenced writers, which may be frozen and never hang up.
func (s *store) inProgress(r *storerpc.ListRequest) (writing map[stored.Name]bool, synced map[stored.Name]int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	writing, synced = map[stored.Name]bool{}, map[stored.Name]int64{}
	for name, from := range s.arriving {
		if r.Covers(name) && from == fromWriter && s.fences.check(name.File.Writer) == nil {
			writing[name] = true
		}
	}
	for name, seg := range s.segments {
		if !r.Covers(name) {
			continue
		}
		if synced[name] = seg.synced; seg.appending && s.fences.check(name.File.Writer) == nil {
			writing[name] = true
		}
	}
	return writing, synced
}

func (s *store) usage(context.Context, *storerpc.To) (*storerpc.UsageReply, error) {
	now := s.space()
	return &storerpc.UsageReply{UsedBytes: now.used, FreeBytes: now.free(), Holdings: s.inventory.holdings()}, nil
}

// delete does not sync: a file that a crash brings back is deleted again.
func (s *store) delete(_ context.Context, r *storerpc.DeleteRequest) (*rpc.None, error) {
	defer s.changed.Raise()
	for _, name := range r.Names {
		s.inventory.remove(name) // First, or a check in progress would take this for damage.
		if err := s.FS.Remove(name.String()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, s.diskFailed(name, err)
		}
		s.mu.Lock()
		delete(s.segments, name)
		s.mu.Unlock()
	}
	return nil, nil
}
