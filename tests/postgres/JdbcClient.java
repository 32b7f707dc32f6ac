import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;

/** Uses the JDBC driver with its defaults and prints what it reads. Arguments: URL, user, password, table. */
public class JdbcClient {
    public static void main(String[] arguments) throws SQLException {
        String table = arguments[3];
        try (Connection connection = DriverManager.getConnection(arguments[0], arguments[1], arguments[2])) {
            System.out.println("valid " + connection.isValid(30) + " " + connection.getSchema());
            DatabaseMetaData metadata = connection.getMetaData();
            printRows("table", metadata.getTables(null, "public", table, new String[] {"TABLE"}), "TABLE_NAME");
            printRows("column", metadata.getColumns(null, "public", table, "%"), "COLUMN_NAME", "TYPE_NAME");
            printRows("schema", metadata.getSchemas(null, "pub%"), "TABLE_SCHEM");
            printRows("catalog", metadata.getCatalogs(), "TABLE_CAT");
            printRows("key", metadata.getPrimaryKeys(null, "public", table), "COLUMN_NAME");
            printRows("foreign key", metadata.getImportedKeys(null, "public", table), "FKCOLUMN_NAME");
            printRows("index", metadata.getIndexInfo(null, "public", table, false, true), "INDEX_NAME");

            String sql = "SELECT COUNT(*) AS n, SUM(piece_count) AS pieces, AVG(cost_usd) AS cost FROM " + table
                + " WHERE lane = ? AND piece_count >= ? AND cost_usd < ? AND event_time >= ?";
            try (PreparedStatement statement = connection.prepareStatement(sql)) {
                // From the fifth execution on, the driver uses a named statement and binary results.
                for (int execution = 0; execution < 8; execution++) {
                    statement.setString(1, "O'Hare");
                    statement.setInt(2, 1);
                    statement.setDouble(3, 1e6);
                    statement.setTimestamp(4, Timestamp.valueOf("2027-01-01 00:00:00"));
                    printRows("count", statement.executeQuery(), "n", "pieces", "cost", "status");
                }
            }

            connection.setAutoCommit(false);
            sql = "SELECT date_trunc('day', event_time) AS day, COUNT(*) AS n FROM " + table + " GROUP BY 1 ORDER BY 1";
            try (PreparedStatement statement = connection.prepareStatement(sql)) {
                System.out.println("type " + statement.getMetaData().getColumnTypeName(1));
                statement.setFetchSize(1);
                printRows("day", statement.executeQuery(), "day", "n");
            }
            connection.commit();
        }
    }

    private static void printRows(String label, ResultSet rows, String... columns) throws SQLException {
        while (rows.next()) {
            StringBuilder line = new StringBuilder(label);
            for (String column : columns) {
                line.append(' ').append(rows.getObject(column));
            }
            System.out.println(line);
        }
    }
}
