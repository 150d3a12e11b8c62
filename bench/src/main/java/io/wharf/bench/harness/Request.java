package io.wharf.bench.harness;

import java.sql.SQLException;

/** A request whose data is ready, so that generating it is not part of its latency. */
@FunctionalInterface
public interface Request {
    /** The check of a response, which runs after the latency is recorded. */
    @FunctionalInterface
    interface Check {
        Check NONE = () -> {};

        void checkResponse();
    }

    Check send(Client client) throws SQLException;

    /** Returns the name under which the request's latency is reported separately. */
    default String getShape() {
        return "";
    }

    default Request withShape(String shape) {
        return new Request() {
            @Override
            public Check send(Client client) throws SQLException {
                return Request.this.send(client);
            }

            @Override
            public String getShape() {
                return shape;
            }
        };
    }
}
