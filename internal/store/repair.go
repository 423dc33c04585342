package store

import (
	"context"
	"io"

	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/stored"
	"github.com/terntables/tern/internal/storerpc"
)

func (s *store) verify(ctx context.Context, r *storerpc.CopyRequest) (*rpc.None, error) {
	if err := s.beginScan(ctx); err != nil {
		return nil, err
	}
	defer s.endScan()
	return nil, s.verifyCopy(r)
}

func (s *store) verifyCopy(r *storerpc.CopyRequest) error {
	f, err := s.open(r.Name)
	if err != nil {
		return err
	}
	defer func() { _ = f.Close() }()
	if r.Name.Segment {
		err = verifySegment(r, f)
	} else {
		err = stored.CopySorted(io.Discard, f, r.Name.File)
	}
	if err != nil { // A sector that cannot be read is damage too.
		return errs.New(errs.Corrupt, "%w", err)
	}
	return nil
}

func (s *store) mend(ctx context.Context, r *storerpc.CopyRequest) (*stored.End, error) {
	if r.Name.Segment {
		return s.mendSegment(ctx, r)
	}
	if err := s.beginScan(ctx); err != nil {
		return nil, err
	}
	defer s.endScan()
	return nil, s.mendSorted(ctx, r)
}

func (s *store) beginScan(ctx context.Context) error {
	select {
	case s.scans <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *store) endScan() { <-s.scans }
