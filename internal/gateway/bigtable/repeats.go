package bigtable

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/gateway/bigtable/admission"
	"github.com/terntables/tern/internal/gateway/bigtable/rowcodec"
	"github.com/terntables/tern/internal/gateway/bigtable/translate"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/schema"
)

// errMayHaveAdded has a code that no stock client retries, and that is true of the earlier attempts too.
var errMayHaveAdded = status.Error(codes.Unknown,
	"an earlier attempt at this addition may have been applied, so it is not applied again: the write has counted once or not at all")

// writeOnce is write, but leaves out the entries that add to a sum if an earlier attempt may have applied them.
func (s *dataServer) writeOnce(ctx context.Context, path translate.TablePath, b *rowcodec.Batch) []error {
	if !admission.HeaderOf(ctx).MayRepeat() || !b.Adds() {
		return s.write(ctx, path, b)
	}
	describe := sync.OnceValues(func() (*schema.Table, error) {
		ctx, cancel := context.WithTimeout(ctx, admission.Timeout(ctx))
		defer cancel()
		return s.client.Describe(client.WithInstance(ctx, path.Instance), path.ID)
	})
	outcomes := b.Sift(func(c *cell.Cell) error {
		if c.Kind != cell.Add {
			return nil
		}
		table, err := describe()
		if err != nil {
			return errMayHaveAdded
		}
		if family := table.Families.Find(c.Family); family != nil && family.Aggregate == schema.Sum {
			return errMayHaveAdded
		}
		return nil
	})
	failures := s.write(ctx, path, b)
	for i := 0; len(failures) > 0; i++ {
		if outcomes[i] == nil {
			outcomes[i], failures = failures[0], failures[1:]
		}
	}
	return outcomes
}

// onlyRefused reports whether some entries have failed, and none of those can have been applied.
func onlyRefused(outcomes []error) bool {
	return cmp.Or(outcomes...) != nil && !slices.ContainsFunc(outcomes, func(err error) bool { return err != nil && !translate.IsRefusal(err) })
}
