package archive

// This file sees that at most one of the backups that are copied to a place at once writes its manifest.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/terntables/tern/internal/base/errs"
)

// marks can be put in about as many orders as there are IDs.
const marks = 20

// putManifest fails with errs.Exists if another backup has got the place.
func (j *Job) putManifest(ctx context.Context, m *manifest, sealed []byte) error {
	if shared, ok := j.Place.(SharedPlace); ok {
		// A store may ignore the condition, so it must first show that it refuses a file which it has.
		name := m.part(0).Name
		index, err := shared.Get(ctx, name, maxFileBytes)
		if err == nil {
			err = shared.PutNew(ctx, name, index)
		}
		if errors.Is(err, fs.ErrExist) {
			if err := shared.PutNew(ctx, manifestName, sealed); !errors.Is(err, fs.ErrExist) {
				return err
			}
			if done, err := j.finished(ctx, m); done || err != nil {
				return err
			}
			return errs.New(errs.Unreachable, "the place refuses the file %s, and does not have it: check what is in front of it", manifestName)
		} else if err != nil {
			return err
		}
	}
	if err := mark(ctx, j.Place, m.id()); err != nil {
		return err
	}
	return j.Place.Put(ctx, manifestName, sealed)
}

// mark succeeds for at most one ID, however often it is called or cut short. It is Aspnes and Ellen's conflict detector:
// each ID takes the marks in an order of its own, so two IDs take some pair in opposite orders, and one finds the other's.
func mark(ctx context.Context, place Place, id string) error {
	names := make([]string, marks)
	for i := range names {
		names[i] = fmt.Sprint("marks/", i)
	}
	// All begin with the same, so that one which comes late leaves no mark.
	slices.SortFunc(names[1:], func(a, b string) int { return strings.Compare(sum([]byte(id+a)), sum([]byte(id+b))) })
	for _, name := range names {
		found, err := place.Get(ctx, name, len(id))
		if errors.Is(err, fs.ErrNotExist) {
			err = place.Put(ctx, name, []byte(id))
		} else if err == nil && string(found) != id {
			err = errs.New(errs.Exists, "a copy of another backup is being finished there: name a new place, or if no such copy runs, delete the folder marks")
		}
		if err != nil {
			return err
		}
	}
	return nil
}
