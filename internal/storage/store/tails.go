package store

import (
	"context"
	"errors"
	"io"
	"io/fs"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// keepTail may be repeated.
func (s *store) keepTail(_ context.Context, r *storerpc.KeepTailRequest) (*storerpc.KeepTailReply, error) {
	if s.hung.Load() {
		return nil, errHung
	}
	if err := s.checkTailReplayed(r.Name, r.Bytes); err != nil {
		return nil, err
	}
	reply, kept := new(storerpc.KeepTailReply), r.Name.String()+storerpc.KeptSuffix
	f, err := s.FS.Open(kept)
	if reply.Kept = err == nil; errors.Is(err, fs.ErrNotExist) {
		f, err = s.FS.Open(r.Name.String())
	}
	if errors.Is(err, fs.ErrNotExist) {
		return reply, nil
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	if reply.Kept && r.Known {
		return reply, nil
	}
	beyond := func() *storefmt.Merge {
		return storefmt.NewMerge(r.Name.Log(), r.Last+1, storefmt.NoLimit, io.NewSectionReader(f, r.Bytes, storefmt.NoLimit))
	}
	if _, err := beyond().Run(func(storefmt.Record, storefmt.End, int) error { reply.Records++; return nil }); err != nil {
		return nil, err
	}
	if err = beyond().CheckTail(); err != nil && !errs.Is(err, errs.Corrupt) {
		return nil, err
	}
	if reply.Acknowledged = err != nil; reply.Acknowledged {
		reply.Records = max(reply.Records, 1) // The first may be damaged.
	}
	if !reply.Kept && reply.Records > 0 {
		if err := s.diskFailed(kept, s.syncedBeside(r.Name, f.Sync())); err != nil { // Only the journal may have synced them.
			return nil, err
		}
		if err := s.diskFailed(kept, s.FS.Rename(r.Name.String(), kept)); err != nil {
			return nil, err
		}
		s.inventory.borrow(-s.inventory.remove(r.Name))
		s.removeMark(r.Name)
		reply.Kept = true
	}
	return reply, s.diskFailed(kept, s.FS.SyncNames())
}
