package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	restorePoll = 100 * time.Millisecond
	// reportEvery is how often a wait for a restore says why it waits.
	reportEvery = 10 * time.Second
)

// From says which off-site copy a cluster is to be founded from. The zero From names none.
type From struct {
	offsite.Choice
	// AdoptInstances has the cluster take Bigtable calls under the old one's names.
	AdoptInstances bool
}

// Origin is the point that a From names.
type Origin struct {
	From
	restoring registry.Restoring
}

// Find asks the bucket, so that a wrong URL or key founds nothing. It returns nil for the zero From.
func (f From) Find(ctx context.Context) (*Origin, error) {
	if f.URL == "" {
		return nil, nil
	}
	restoring, err := f.Read(ctx)
	if err != nil {
		return nil, fmt.Errorf("no cluster has been founded: %w", err)
	}
	return &Origin{f, *restoring}, nil
}

func (o *Origin) addTo(order *request) (err error) {
	if o == nil {
		return nil
	}
	order.Restoring = new(o.restoring)
	order.Restoring.Source.Pin = offsite.NewPin(order.Cluster, order.Restoring.Source.Original)
	if old := o.restoring.Source.Origin.Instances; o.AdoptInstances {
		order.Instances, err = order.Instances.Changed(wire.InstancesChange{Add: old.Names, Any: new(old.Any || order.Instances.Any)})
	}
	return err
}

// AwaitRestore returns once a cluster that was founded from f has served all the point's tables. Meanwhile it tells
// report what it waits for. It fails if the cluster was founded otherwise, or if the point is damaged.
func (f From) AwaitRestore(ctx context.Context, pool *rpc.Pool, masters []string, report func(why string)) (*wire.RestoreStatus, error) {
	for i, reported := 0, time.Now(); ; i++ {
		leader, status, err := askLeader(ctx, pool, masters[i%len(masters)])
		if err == nil {
			err = f.judge(status.Restore)
		}
		if err == nil {
			return status.Restore, nil
		}
		if errors.Is(err, errWillNotRestore) {
			return nil, err
		}
		if time.Since(reported) >= reportEvery {
			report(strings.Join(append([]string{err.Error()}, notes(ctx, pool, leader)...), "; "))
			reported = time.Now()
		}
		if stopped := backoff.Sleep(ctx, restorePoll); stopped != nil {
			return nil, fmt.Errorf("the restore goes on, and tern offsite status follows it: %w", stopped)
		}
	}
}

var errWillNotRestore = errors.New("the tables will not be restored")

func (f From) judge(restore *wire.RestoreStatus) error {
	switch {
	case restore == nil || restore.From != strings.TrimRight(f.URL, "/") || f.Before != 0 && restore.Point.Ended >= f.Before:
		return fmt.Errorf("%w, since this cluster was founded earlier, and not from that point: use empty folders", errWillNotRestore)
	case restore.Serving:
		return nil
	case restore.Damaged:
		return fmt.Errorf("%w unless an object is put back: %s. For an earlier point, begin again with empty folders and --before %s",
			errWillNotRestore, restore.Problem, offsite.Timestamp(restore.Point.Ended))
	case restore.Problem != "":
		return errors.New(restore.Problem)
	}
	return errors.New("some tablets are not served yet")
}

func askLeader(ctx context.Context, pool *rpc.Pool, master string) (leader string, _ *wire.OffsiteStatus, _ error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	directory, err := wire.GetDirectory.Call(ctx, pool, master, &rpc.None{})
	if err != nil {
		return "", nil, err
	}
	if directory.Leader == "" {
		return "", nil, errors.New("no master has taken charge")
	}
	status, err := wire.GetOffsite.Call(ctx, pool, directory.Leader, &rpc.None{})
	return directory.Leader, status, err
}

// notes returns those of the cluster's status, if it can.
func notes(ctx context.Context, pool *rpc.Pool, leader string) []string {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if leader != "" {
		if status, err := wire.GetStatus.Call(ctx, pool, leader, &rpc.None{}); err == nil {
			return status.Notes
		}
	}
	return nil
}
