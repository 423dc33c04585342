package headline

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/pflag"

	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/app/bench/schemas"
)

func (o *options) checkSchema(flags *pflag.FlagSet) error {
	if o.schema == "" {
		return nil
	}
	for _, other := range []string{"messy", "writes-only", "cold", "many-tablets", "many-devices", "unbatched", "long", "stream", "disturb", "steps", "start-at"} {
		if flags.Changed(other) {
			return fmt.Errorf("--schema cannot be combined with --%s: drop one", other)
		}
	}
	if o.rate == 0 || o.seconds == 0 {
		return errors.New("--schema needs one fixed --rate for some --seconds")
	}
	return scenario.OneOf("schema", o.schema, schemas.Names...)
}

func (r *run) runSchema(ctx context.Context) (fmt.Stringer, error) {
	rate := float64(r.rate)
	o := schemas.Options{
		Schema: r.schema, API: r.api, Fleet: r.fleet, Tablets: r.tablets,
		Rate: rate, Scans: cmp.Or(r.scans, rate/fleet.WritesPerScan), Length: scenario.Duration(r.seconds),
	}
	return o.Run(ctx, r.rig)
}
