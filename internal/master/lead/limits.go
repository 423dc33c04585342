package lead

import (
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/registry"
)

// CheckLimits says why some limits of a token or a table cannot be set, if so. Zero is no limit.
func (t *Term) CheckLimits(limits ...int64) error {
	for _, limit := range limits {
		if limit < 0 {
			return errs.New(errs.Invalid, "bad limit %d: give a positive one, or zero for none", limit)
		}
		if limit > 0 && t.Version() < registry.Journals {
			return errs.New(errs.Precondition, "limits need cluster version %d, and this is at %d: upgrade every node first", registry.Journals, t.Version())
		}
	}
	return nil
}
