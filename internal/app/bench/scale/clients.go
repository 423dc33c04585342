package scale

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/api"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/secure"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// gatewaysEach is how many connections a writing Bigtable client has at least: the pool of Google's client for Go.
	gatewaysEach = 4
	// learnEvery is how many tablets apart a new client reads. It is a little less than one look-up tells of.
	learnEvery = wire.MaxLocations * 7 / 8
	// learnersAtOnce is how many clients do so at a time.
	learnersAtOnce = 64
)

// clientsOf returns the numbers of the clients, of n in all, that send one writer's batches.
func clientsOf(writer, n int) (clients []int) {
	for c := writer % n; c < n; c += fleet.Writers {
		clients = append(clients, c)
	}
	return clients
}

// gatewaysOf returns the addresses that one client of n connects to. Between them the clients use all, evenly.
func gatewaysOf(client, n int, all []string) []string {
	addrs := make([]string, max(gatewaysEach, (len(all)+n-1)/n))
	for i := range addrs {
		addrs[i] = all[(client*len(addrs)+i)%len(all)]
	}
	return addrs
}

func (r *run) native(client *tern.Client) *api.Native {
	store := api.NewNative(client.Table(r.name), r.Shape.Columns())
	store.ResendUnknown = true
	return store
}

// connect moves the traffic from the client that filled the table to those that --api and --writer-clients ask for.
func (r *run) connect(ctx context.Context) error {
	open, learners := r.openNative, []load.Store(nil)
	if r.api == scenario.BigtableAPI {
		dial, err := r.rig.BigtableDialer(ctx, r.name, r.Shape.Columns())
		if err != nil {
			return err
		}
		keep := func(store *api.Bigtable, err error) (load.Store, error) {
			if err == nil {
				r.closers = append(r.closers, store.Close)
			}
			return store, err
		}
		if r.witness.Store, err = keep(dial.All(r.rig)); err != nil {
			return err
		}
		from, to := r.share(len(r.rig.Gateways))
		for _, addr := range r.rig.Gateways[from:to] {
			gateway, err := keep(dial(addr))
			if err != nil {
				return err
			}
			learners = append(learners, gateway)
		}
		open = func(_ context.Context, c int) (load.Store, error) {
			return keep(dial(gatewaysOf(c, r.writerClients, r.rig.Gateways)...))
		}
	}
	opened, err := r.openWriters(ctx, 1, open)
	if err != nil {
		return err
	}
	if r.api == scenario.NativeAPI {
		learners = opened
	}
	if err := r.learnTablets(ctx, learners); err != nil {
		return err
	}
	r.rig.Say("the clients have looked up the tablets")
	_, err = meet(ctx, &r.team, true)
	return err
}

// openWriters makes this generator's share of --writer-clients, so many at a time, and gives them to the writers.
func (r *run) openWriters(ctx context.Context, atOnce int, open func(context.Context, int) (load.Store, error)) ([]load.Store, error) {
	var numbers []int
	var ofWriter [fleet.Writers][]int // Places in numbers.
	for writer := r.part % fleet.Writers; writer < fleet.Writers && r.writerClients > 0; writer += r.parts {
		for i, c := range clientsOf(writer, r.writerClients) {
			if i%r.perWriter() != r.part/fleet.Writers {
				continue
			}
			if !slices.Contains(numbers, c) {
				numbers = append(numbers, c)
			}
			ofWriter[writer] = append(ofWriter[writer], slices.Index(numbers, c))
		}
	}
	opened := make([]load.Store, len(numbers))
	err := parallel.Times(ctx, atOnce, len(numbers), func(ctx context.Context, i int) (err error) {
		if opened[i], err = open(ctx, numbers[i]); err != nil {
			return fmt.Errorf("connecting writing client %d: %w", numbers[i], err)
		}
		return nil
	})
	for writer, places := range ofWriter {
		for _, i := range places {
			clients := &r.crews[0].Writers.Clients[writer]
			*clients = append(*clients, witnessed{opened[i], &r.witness})
		}
	}
	return opened, err
}

// closeWriters ends the native writing clients, and lets go of all that they know.
func (r *run) closeWriters() {
	for _, client := range r.writing {
		r.formerLookUps += client.LookUps()
		client.Close()
	}
	r.writing = nil
	for _, c := range r.crews {
		clear(c.Writers.Clients[:])
	}
}

func (r *run) openNative(ctx context.Context, _ int) (load.Store, error) {
	client, err := r.rig.Credentials.Connect(ctx, r.rig.Manifest.Seeds()...)
	if err != nil {
		return nil, err
	}
	r.opening.Lock()
	defer r.opening.Unlock()
	r.writing = append(r.writing, client)
	return r.native(client), nil
}

// lookUps returns how many the clients of the traffic have made.
func (r *run) lookUps() int64 {
	n := r.rig.Client.LookUps() + r.formerLookUps
	for _, client := range r.writing {
		n += client.LookUps()
	}
	return n
}

// learnTablets has new clients, or the gateways behind them, look up all tablets, as those that have run for long would have.
// A look-up tells of the tablets after a key, as far as the next cut in the catalog. So reads in falling order, with one at each cut, leave no gaps.
func (r *run) learnTablets(ctx context.Context, learners []load.Store) error {
	tablets, err := r.catalogCuts(ctx)
	if err != nil {
		return err
	}
	for tablet := 0; tablet < r.tablets; tablet += learnEvery {
		tablets = append(tablets, tablet)
	}
	slices.Sort(tablets)
	slices.Reverse(tablets)
	return parallel.Times(ctx, learnersAtOnce, len(learners), func(ctx context.Context, i int) error {
		ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
		defer cancel()
		learner := learners[i]
		if native, ok := learner.(*api.Native); ok {
			learner = native.OnlyLocating()
		}
		check := fleet.NewCheck(r.Shape)
		first := rand.N(len(tablets))                      // Otherwise they would all queue at one server of the catalog.
		short := []int{r.tablets - 1, max(r.tablets-2, 0)} // A client's first two look-ups are short.
		// The first long answer takes in the place of the last read, which so looks nothing up.
		seam := []int{min(tablets[first]+wire.MaxLocations, r.tablets-1)}
		for _, tablet := range slices.Concat(short, tablets[first:], tablets[:first], seam) {
			d := r.Fleet.Device(tablet * r.devices / r.tablets)
			n := d.ReadingsBefore(r.Until)
			start, end := check.BeginReadings(d, n, n-1, n)
			if _, err := learner.Scan(ctx, start, end, check); err != nil {
				return fmt.Errorf("looking up device %d: %w", d.ID, err)
			}
		}
		return nil
	})
}

// catalogCuts returns the numbers of the tablets whose rows begin a tablet of the catalog.
func (r *run) catalogCuts(ctx context.Context) (tablets []int, _ error) {
	pool := rpc.NewPool(secure.Credentials(r.rig.Credentials).Over(rpc.NetworkOf(ctx)))
	defer pool.Close()
	directory, err := locate.NewDirectory(pool, r.rig.Manifest.Seeds()).Get(ctx)
	if err != nil {
		return nil, err
	}
	cuts := r.Shape.Cuts(r.tablets)
	for _, root := range directory.Catalog {
		_, start := wire.SplitCatalogKey(root.Range.Start)
		if i, found := slices.BinarySearchFunc(cuts, start, bytes.Compare); found {
			tablets = append(tablets, i+1)
		}
	}
	return tablets, nil
}
