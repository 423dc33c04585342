package lead

import (
	"github.com/terntables/tern/internal/base/errs"
)

// CheckLimits says why some limits of a token or a table cannot be set, if so. Zero is no limit.
func CheckLimits(limits ...int64) error {
	for _, limit := range limits {
		if limit < 0 {
			return errs.New(errs.Invalid, "bad limit %d: give a positive one, or zero for none", limit)
		}
	}
	return nil
}
