"""Runs one seed: faults under load, then healing, convergence and the final checks."""

from tests.simulation.cluster import Cluster
from tests.simulation.faults import FaultInjector
from tests.simulation.history import History, check
from tests.simulation.workload import Controller, Gateway, Producer

FAULT_DURATION_S = 45.0
CONVERGENCE_TIMEOUT_S = 90.0


def run_seed(seed: int) -> History:
    """Raise InvariantError if a promise is broken or the shard does not converge."""
    cluster = Cluster(seed)
    scheduler = cluster.scheduler
    injector, producer, controller = FaultInjector(cluster, FAULT_DURATION_S), Producer(cluster), Controller(cluster)
    producer.run(until_s=FAULT_DURATION_S + 5)
    controller.run()
    for _ in range(2):
        Gateway(cluster, controller).run()
    scheduler.call_later(cluster.random.uniform(0, 4), injector.run)
    scheduler.run_for(FAULT_DURATION_S)

    cluster.heal()
    healed_tick = controller.issued_tick

    def has_converged() -> bool:
        return not producer.pending_pieces and cluster.history.served_tick > healed_tick and cluster.is_converged()

    check(scheduler.run_until(has_converged, CONVERGENCE_TIMEOUT_S, step_s=0.37), "the shard did not converge")
    history = cluster.history
    history.check_final_rows(cluster.find_primary().store.rows)
    history.event_counts.update(acknowledgements=len(history.acknowledgements), primaries=len(history.primaries))
    return history
